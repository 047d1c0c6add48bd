apiVersion: v2
name: nauset
description: The validator of one member of a Nauset cluster
type: application
version: 0.5.0
appVersion: 0.5.0
