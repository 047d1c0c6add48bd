package org.nauset.protocol.crypto;

/** Length checks of encoded keys. */
final class KeySizes {
    private KeySizes() {}

    static void checkSize(String keyName, byte[] key, int expectedSizeBytes) {
        if (key.length != expectedSizeBytes) {
            throw new IllegalArgumentException(
                    "%s has sizeBytes=%s; expected %s".formatted(keyName, key.length, expectedSizeBytes));
        }
    }
}
