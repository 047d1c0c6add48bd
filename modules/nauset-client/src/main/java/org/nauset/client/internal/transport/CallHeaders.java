package org.nauset.client.internal.transport;

import io.grpc.CallCredentials;
import io.grpc.Metadata;
import org.jspecify.annotations.Nullable;

/**
 * What each call on one connection sends.
 *
 * @param lateToken supplies the token of a remote key; null if metadata has the token
 */
public record CallHeaders(Metadata metadata, @Nullable CallCredentials lateToken) {}
