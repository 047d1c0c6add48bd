apiVersion: v2
name: nauset
description: The validator of one member of a Nauset cluster
type: application
version: 1.0.0
