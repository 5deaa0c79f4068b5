# The ten nodes of cluster.yaml. docs/tasks/containers.md says how to start them.
# There is no CPU limit, since a throttled edge loses sharp tiles, and no liveness probe, since a
# node exits when it cannot go on. The mode 288 is 0440.
apiVersion: v1
kind: Service
metadata: {name: lumen}
spec:
  clusterIP: None
  # Nodes must find each other before they are ready.
  publishNotReadyAddresses: true
  selector: {app: lumen}
  ports: [{name: cluster, port: 7100}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: origin}
spec:
  serviceName: lumen
  replicas: 2
  # No node is ready until others run.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: lumen, role: origin}}
  template:
    metadata: {labels: {app: lumen, role: origin}}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 7100, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: lumen, role: origin}}}
      containers:
        - name: node
          image: lumen-dome
          args: ["$(ID)"]
          env: [{name: ID, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          ports: [{containerPort: 7100}]
          readinessProbe: {httpGet: {path: /ready, port: 7100, scheme: HTTPS}}
          resources: {requests: {cpu: 4}, limits: {memory: 4Gi}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/lumen}
            - {name: cluster, mountPath: /etc/lumen}
            - {name: public, mountPath: /run/lumen-keys/public}
            - {name: nodes, mountPath: /run/lumen-keys/nodes}
            - {name: signing, mountPath: /run/lumen-keys/origin}
      volumes:
        - {name: cluster, configMap: {name: lumen}}
        - {name: public, secret: {secretName: lumen-public, defaultMode: 288}}
        - {name: nodes, secret: {secretName: lumen-origin, defaultMode: 288}}
        - {name: signing, secret: {secretName: lumen-signing, defaultMode: 288}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 500Gi}}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: registrar}
spec:
  serviceName: lumen
  replicas: 3
  # No node is ready until others run.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: lumen, role: registrar}}
  template:
    metadata: {labels: {app: lumen, role: registrar}}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 7100, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: lumen, role: registrar}}}
      containers:
        - name: node
          image: lumen-dome
          args: ["$(ID)"]
          env: [{name: ID, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          ports: [{containerPort: 7100}]
          readinessProbe: {httpGet: {path: /ready, port: 7100, scheme: HTTPS}}
          resources: {requests: {cpu: 1}, limits: {memory: 3Gi}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/lumen}
            - {name: cluster, mountPath: /etc/lumen}
            - {name: public, mountPath: /run/lumen-keys/public}
            - {name: nodes, mountPath: /run/lumen-keys/nodes}
      volumes:
        - {name: cluster, configMap: {name: lumen}}
        - {name: public, secret: {secretName: lumen-public, defaultMode: 288}}
        - {name: nodes, secret: {secretName: lumen-registrar, defaultMode: 288}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: traces}
spec:
  serviceName: lumen
  replicas: 3
  # No node is ready until others run.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: lumen, role: traces}}
  template:
    metadata: {labels: {app: lumen, role: traces}}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 7100, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: lumen, role: traces}}}
      containers:
        - name: node
          image: lumen-dome
          args: ["$(ID)"]
          env: [{name: ID, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          ports: [{containerPort: 7100}]
          readinessProbe: {httpGet: {path: /ready, port: 7100, scheme: HTTPS}}
          resources: {requests: {cpu: 4}, limits: {memory: 4Gi}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/lumen}
            - {name: cluster, mountPath: /etc/lumen}
            - {name: public, mountPath: /run/lumen-keys/public}
            - {name: nodes, mountPath: /run/lumen-keys/nodes}
      volumes:
        - {name: cluster, configMap: {name: lumen}}
        - {name: public, secret: {secretName: lumen-public, defaultMode: 288}}
        - {name: nodes, secret: {secretName: lumen-traces, defaultMode: 288}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 100Gi}}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: edge}
spec:
  serviceName: lumen
  replicas: 2
  # No node is ready until others run.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: lumen, role: edge}}
  template:
    metadata: {labels: {app: lumen, role: edge}}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 7100, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: lumen, role: edge}}}
      containers:
        - name: node
          image: lumen-dome
          args: ["$(ID)"]
          env: [{name: ID, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          ports: [{containerPort: 7100}, {containerPort: 8443, hostPort: 8443}]
          readinessProbe: {httpGet: {path: /ready, port: 7100, scheme: HTTPS}}
          resources: {requests: {cpu: 4}, limits: {memory: 4Gi}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/lumen}
            - {name: cluster, mountPath: /etc/lumen}
            - {name: public, mountPath: /run/lumen-keys/public}
            - {name: nodes, mountPath: /run/lumen-keys/nodes}
            - {name: viewers, mountPath: /run/lumen-keys/viewers}
      volumes:
        - {name: cluster, configMap: {name: lumen}}
        - {name: public, secret: {secretName: lumen-public, defaultMode: 288}}
        - {name: nodes, secret: {secretName: lumen-edge, defaultMode: 288}}
        - {name: viewers, secret: {secretName: lumen-viewers, defaultMode: 288, optional: true}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 30Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: origin}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: lumen, role: origin}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: registrar}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: lumen, role: registrar}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: traces}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: lumen, role: traces}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: edge}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: lumen, role: edge}}}
