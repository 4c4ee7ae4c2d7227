apiVersion: v2
name: zorvane
description: A Zorvane cluster in three zones, with an external bucket
version: 0.3.0
# From 1.35 on, a pod has the zone label of its node.
kubeVersion: ">=1.35.0-0"
