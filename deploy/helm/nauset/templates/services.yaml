{{- range $name, $service := dict "peer" .Values.peerService "client" .Values.clientService }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "nauset.labels" $ | nindent 4 }}
  annotations: {{- toYaml $service.annotations | nindent 4 }}
spec:
  type: {{ $service.type }}
  # Readiness needs peers, and a validator that is not ready still serves readers and tells gateways why.
  publishNotReadyAddresses: true
  selector: {{- include "nauset.labels" $ | nindent 4 }}
  ports:
    - name: {{ $name }}
      port: {{ get $.Values.ports $name }}
      targetPort: {{ $name }}
{{- end }}
