package org.nauset.cli.enrolment;

import java.nio.file.Path;
import org.nauset.admin.KeyFiles;
import org.nauset.cli.KeyOptions;
import org.nauset.cli.StandardOutput;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.key.KeyUri;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code nauset key}. */
@Command(name = "key", description = "Moves keys into an HSM.")
public final class KeyCommand {
    record KeyLine(Bytes publicKey, String keyUri) {}

    @Command(name = "import", description = "Copies a member, gateway, reader or validator key into an HSM.")
    void importKey(
            @Option(names = "--key-file", required = true, paramLabel = "FILE", description = "The existing key.")
                    Path keyFile,
            @Option(names = "--key-uri", required = true, paramLabel = "URI", description = "Its PKCS#11 URI.")
                    String uriText) {
        KeyUri uri = KeyOptions.parseUri("--key-uri", uriText);
        SigningKey key = KeyFiles.importKey(keyFile, uri);
        StandardOutput.printLine(new KeyLine(Bytes.wrap(key.getPublicKey()), uri.toString()));
        System.err.printf(
                "Imported. For a gateway's key, run `nauset gateway export-secret` next. Then set key_uri, restart, and destroy %s.%n",
                keyFile);
    }
}
