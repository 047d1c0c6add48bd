package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The generated pages in docs/reference. */
final class ReferencePages {
    private static final Path DIRECTORY = Path.of("../../docs/reference");

    private ReferencePages() {}

    /** With the system property reference.update, first writes the page. */
    static void assertPageIsCurrent(String fileName, String title, String body) throws IOException {
        Path file = DIRECTORY.resolve(fileName);
        String expectedText =
                "# %s\n\n*Generated from the code by `scripts/generate-reference`. Do not edit this page.*\n\n%s"
                        .formatted(title, body);
        if (Boolean.getBoolean("reference.update")) {
            Files.writeString(file, expectedText);
        }
        assertThat(file).as("%s; run scripts/generate-reference", fileName).hasContent(expectedText);
    }
}
