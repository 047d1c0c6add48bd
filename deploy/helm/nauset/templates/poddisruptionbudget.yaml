# Only /maintenancez knows whether the cluster can spare this validator, so a drain waits until the operator deletes the pod.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "nauset.labels" . | nindent 4 }}
spec:
  maxUnavailable: 0
  selector:
    matchLabels: {{- include "nauset.labels" . | nindent 6 }}
