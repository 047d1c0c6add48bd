/**
 * Block files as compressed objects, and the views that read them like local files.
 *
 * <p>An object's key is PREFIX/CLUSTER_ID/S/N.blocks.zst, with N.index.zst beside it. Each MiB of the file is one zstd
 * frame. They follow a skippable frame that holds the version 1 (4 bytes), the file's size (8), its header record, a
 * list of (offset after the table (8), compressed size (4), SHA-256 of the content), and the SHA-256 of these fields.
 *
 * <p>A local file N.released holds a record of type 18: the size, the header record, and the SHA-256 of the frames'
 * digests. It is durable before the block file is deleted. None is written before the archive's marker has version 4, which
 * release 0.3.0 refuses. An object is replaced only if it is damaged or unreadable.
 *
 * <p>A block file that lacks heights stays local, and has a {@link org.nauset.storage.object.PartialObject} as its backup.
 */
@NullMarked
package org.nauset.storage.object;

import org.jspecify.annotations.NullMarked;
