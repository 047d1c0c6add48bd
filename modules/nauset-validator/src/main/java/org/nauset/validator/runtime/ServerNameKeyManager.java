package org.nauset.validator.runtime;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;

/** Presents a second identity to the clients that ask for its server name. Only for the server side of an SSLEngine. */
final class ServerNameKeyManager extends X509ExtendedKeyManager {
    private static final String SECOND_ALIAS_PREFIX = "second/";

    private final X509ExtendedKeyManager first;
    private final X509ExtendedKeyManager second;
    private final SNIHostName secondName;

    ServerNameKeyManager(X509ExtendedKeyManager first, X509ExtendedKeyManager second, String secondName) {
        this.first = first;
        this.second = second;
        this.secondName = new SNIHostName(secondName);
    }

    @Override
    public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        return engine.getHandshakeSession() instanceof ExtendedSSLSession session
                        && session.getRequestedServerNames().contains(secondName)
                ? SECOND_ALIAS_PREFIX + second.chooseEngineServerAlias(keyType, issuers, engine)
                : first.chooseEngineServerAlias(keyType, issuers, engine);
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return alias.startsWith(SECOND_ALIAS_PREFIX)
                ? second.getCertificateChain(alias.substring(SECOND_ALIAS_PREFIX.length()))
                : first.getCertificateChain(alias);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return alias.startsWith(SECOND_ALIAS_PREFIX)
                ? second.getPrivateKey(alias.substring(SECOND_ALIAS_PREFIX.length()))
                : first.getPrivateKey(alias);
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
        return first.getServerAliases(keyType, issuers);
    }

    @Override
    public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return first.chooseServerAlias(keyType, issuers, socket);
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
        return first.getClientAliases(keyType, issuers);
    }

    @Override
    public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return first.chooseClientAlias(keyTypes, issuers, socket);
    }
}
