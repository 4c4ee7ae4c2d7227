// Package cputime reads the CPU time that a thread or a process has used.
package cputime
