package org.nauset.validator.config;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.KeyUnavailableException;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.key.Hsm;
import org.nauset.protocol.key.KeyUri;

/** The HSM of this module's tests. A wrapped secret is a handle of its plaintext, which is lost with the wrapping key. */
public final class InMemoryHsm implements Hsm {
    private static final Map<KeyUri.Token, TokenState> TOKENS = new ConcurrentHashMap<>();

    static final class TokenState {
        final Map<String, SigningKey> signingKeys = new HashMap<>();
        final Map<String, Map<String, byte[]>> secretsByKeyLabel = new HashMap<>();
        boolean isOffline;
    }

    static TokenState getState(KeyUri.Token token) {
        return TOKENS.computeIfAbsent(token, _ -> new TokenState());
    }

    @Override
    public @Nullable SigningKey findSigningKey(KeyUri uri) {
        return openToken(uri.token()).signingKeys.get(uri.label());
    }

    @Override
    public SigningKey generateSigningKey(KeyUri uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public SigningKey importSigningKey(KeyUri uri, byte[] seed) {
        return openToken(uri.token()).signingKeys.computeIfAbsent(uri.label(), _ -> Ed25519Keys.createSigningKey(seed));
    }

    @Override
    public byte[] wrapSecret(KeyUri uri, byte[] associatedData, byte[] secret) {
        String handle = UUID.randomUUID().toString();
        openToken(uri.token())
                .secretsByKeyLabel
                .computeIfAbsent(uri.label(), _ -> new HashMap<>())
                .put(handle, secret);
        return handle.getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public byte[] unwrapSecret(KeyUri.Token token, byte[] associatedData, byte[] wrappedSecret) {
        String handle = new String(wrappedSecret, StandardCharsets.UTF_8);
        return openToken(token).secretsByKeyLabel.values().stream()
                .filter(secrets -> secrets.containsKey(handle))
                .map(secrets -> secrets.get(handle))
                .findFirst()
                .orElseThrow(() -> new ConfigException("the token lacks the wrapping key"));
    }

    @Override
    public void destroyWrappingKey(KeyUri uri) {
        openToken(uri.token()).secretsByKeyLabel.remove(uri.label());
    }

    private static TokenState openToken(KeyUri.Token token) {
        TokenState state = getState(token);
        if (state.isOffline) {
            throw new KeyUnavailableException("the HSM is offline", null);
        }
        return state;
    }
}
