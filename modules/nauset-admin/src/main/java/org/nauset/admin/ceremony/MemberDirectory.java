package org.nauset.admin.ceremony;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Locale;
import org.nauset.admin.CommandException;
import org.nauset.admin.KeyFiles;
import org.nauset.admin.ceremony.dkg.DocumentKind;
import org.nauset.admin.ceremony.dkg.MemberKeys;
import org.nauset.admin.ceremony.dkg.Roster;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.file.TextFiles;

/** A member's private directory, which becomes its validator's directory. Key files have validator.toml's default names. */
public record MemberDirectory(Path directory) {
    Path getMemberKeyFile() {
        return directory.resolve("member.key");
    }

    Path getGenesisFile() {
        return directory.resolve("genesis.json");
    }

    Path getKeyFile(String name) {
        return directory.resolve("keys").resolve(name);
    }

    /** The member's own copy of a document that it must never sign in two versions. */
    Path getDocumentFile(DocumentKind kind) {
        return getStateFile(kind.name().toLowerCase(Locale.ROOT) + ".json");
    }

    /** Generates the keys that do not exist yet. */
    void generateKeys() {
        SecureRandom random = new SecureRandom();
        for (Path file : List.of(getMemberKeyFile(), getKeyFile("validator.key"), getStateFile("encryption.key"))) {
            if (!Files.exists(file)) {
                KeyFiles.generateSeedFile(file, random);
            }
        }
    }

    MemberKeys readKeys() {
        if (!Files.exists(getMemberKeyFile())) {
            throw new ConfigException(
                    getMemberKeyFile(), "no such file; expected --dir to be the directory of `nauset ceremony init`");
        }
        return new MemberKeys(
                Ed25519Keys.createSigningKey(SecretKeyFile.read(getMemberKeyFile())),
                Ed25519Keys.createSigningKey(SecretKeyFile.read(getKeyFile("validator.key"))),
                Bytes.wrap(SecretKeyFile.read(getStateFile("encryption.key"))));
    }

    /**
     * Ties this directory to one roster. In another roster, a decryption key that was disclosed for a faulty dealer
     * could belong to an honest one.
     */
    void bindRoster(Roster roster) {
        checkRoster(roster);
        if (!Files.exists(getRosterDigestFile())) {
            ExchangeDirectory.writeJson(
                    getRosterDigestFile(), roster.getDigest().toBytes());
        }
    }

    void checkRoster(Roster roster) {
        if (!Files.exists(getRosterDigestFile())) {
            return;
        }
        Bytes boundDigest = JsonDocuments.parseDocument(TextFiles.readText(getRosterDigestFile(), 1024), Bytes.class);
        if (!boundDigest.equals(roster.getDigest().toBytes())) {
            throw new CommandException(
                    "roster.json has roster_digest=%s, but %s has signed for roster_digest=%s; restore that roster, or start again in a new directory"
                            .formatted(roster.getDigest(), directory, boundDigest.toHex()));
        }
    }

    private Path getRosterDigestFile() {
        return getStateFile("roster-digest.json");
    }

    private Path getStateFile(String name) {
        return directory.resolve("ceremony").resolve(name);
    }
}
