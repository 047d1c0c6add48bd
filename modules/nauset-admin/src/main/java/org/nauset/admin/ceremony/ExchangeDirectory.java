package org.nauset.admin.ceremony;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.nauset.admin.ceremony.dkg.CeremonyResult;
import org.nauset.admin.ceremony.dkg.DocumentKind;
import org.nauset.admin.ceremony.dkg.Roster;
import org.nauset.admin.ceremony.dkg.SignedDocument;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.genesis.Genesis;

/** A member's copy of the ceremony's public files. Nothing in it is trusted. */
public final class ExchangeDirectory {
    /** The largest document, a dealing for 256 members, has 158,000 bytes. */
    private static final int MAX_DOCUMENT_SIZE_BYTES = 256 << 10;
    /** Eight per member of the largest cluster; with the size limit, 512 MiB. */
    private static final int MAX_FILES_PER_KIND = 8 * Genesis.MAX_VALIDATOR_COUNT;
    /** An announcement has about 17,500 bytes. */
    private static final int MAX_ROSTER_SIZE_BYTES = Genesis.MAX_VALIDATOR_COUNT * (32 << 10);

    private final Path directory;
    private final Consumer<String> progress;

    public ExchangeDirectory(Path directory, Consumer<String> progress) {
        this.directory = directory;
        this.progress = progress;
    }

    public Path getRosterFile() {
        return directory.resolve("roster.json");
    }

    public Path getDirectory(DocumentKind kind) {
        return directory.resolve(kind.name().toLowerCase(Locale.ROOT) + "s");
    }

    Roster readRoster() {
        Path file = getRosterFile();
        if (!Files.exists(file)) {
            throw new ConfigException(file, "no such file; one member writes it with `nauset ceremony roster`");
        }
        return JsonDocuments.readFile(
                file, MAX_ROSTER_SIZE_BYTES, Roster.Definition.class, GenesisFile.FORMAT_1_DEFAULTS, Roster::new);
    }

    void writeRoster(Roster roster) {
        writeJson(getRosterFile(), roster.getDefinition());
    }

    /** A member's result replaces its previous one. Other file names hold the digest, so merging copies loses none. */
    Path publishDocument(SignedDocument document) {
        String suffix = document.kind() == DocumentKind.RESULT
                ? ""
                : "." + document.computeDigest().toHex().substring(0, CeremonyResult.SHORT_DIGEST_LENGTH);
        Path file = getDirectory(document.kind()).resolve(document.member() + suffix + ".json");
        writeJson(file, document);
        return file;
    }

    /** Returns the distinct documents that members signed for {@code roster}. Reports and skips other files. */
    List<SignedDocument> readDocuments(DocumentKind kind, Roster roster) {
        return readDocuments(kind, roster::checkSignature);
    }

    /** {@code verifier} throws {@link IllegalArgumentException} to reject a document. */
    List<SignedDocument> readDocuments(DocumentKind kind, Consumer<SignedDocument> verifier) {
        Set<Digest> digests = new HashSet<>();
        List<SignedDocument> documents = listFiles(getDirectory(kind)).parallelStream()
                .flatMap(file -> tryReadDocument(file, kind, verifier).stream())
                .toList();
        return documents.stream()
                .filter(document -> digests.add(document.computeDigest()))
                .toList();
    }

    static SignedDocument readDocument(Path file) {
        return JsonDocuments.parseDocument(TextFiles.readText(file, MAX_DOCUMENT_SIZE_BYTES), SignedDocument.class);
    }

    /** Creates or replaces {@code file} atomically, because other members may be reading the directory. */
    static void writeJson(Path file, Object value) {
        TextFiles.createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
        TextFiles.writeText(file, JsonDocuments.formatDocument(value, true) + "\n");
    }

    private Optional<SignedDocument> tryReadDocument(Path file, DocumentKind kind, Consumer<SignedDocument> verifier) {
        try {
            SignedDocument document = readDocument(file);
            if (document.kind() != kind) {
                throw new IllegalArgumentException("kind=" + document.kind() + "; expected " + kind);
            }
            verifier.accept(document);
            return Optional.of(document);
        } catch (ConfigException e) {
            progress.accept("Ignored " + e.getMessage());
        } catch (IllegalArgumentException e) {
            progress.accept("Ignored " + file + ": " + e.getMessage());
        }
        return Optional.empty();
    }

    private static List<Path> listFiles(Path directory) {
        if (!Files.exists(directory)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(directory)) {
            List<Path> files = entries.filter(file -> file.toString().endsWith(".json") && Files.isRegularFile(file))
                    .limit(MAX_FILES_PER_KIND + 1L)
                    .sorted()
                    .toList();
            if (files.size() > MAX_FILES_PER_KIND) {
                throw new ConfigException(directory, "the directory exceeds maxFileCount=" + MAX_FILES_PER_KIND);
            }
            return files;
        } catch (IOException e) {
            throw new ConfigException(directory, e);
        }
    }
}
