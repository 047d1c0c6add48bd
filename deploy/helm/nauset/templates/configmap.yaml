apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "nauset.configMapName" . }}
  labels: {{- include "nauset.labels" . | nindent 4 }}
  annotations:
    # After an upgrade, the pod mounts the previous ConfigMap until the operator deletes the pod.
    helm.sh/resource-policy: keep
data:
  # Each directory lies below its mount point, so that the validator owns it.
  validator.toml: |
    {{- include "nauset.validatorConfig" . | nindent 4 }}
