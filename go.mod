module github.com/zorvane/zorvane

go 1.26
