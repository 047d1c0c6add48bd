package org.nauset.client.receipt;

import com.google.common.cache.CacheBuilder;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.genesis.Genesis;

/** Verifies receipts with the genesis alone, at one pairing check per distinct checkpoint. Thread-safe. */
public final class ReceiptVerifier {
    /** About three minutes of blocks at 20 per second, in under 3 MB. */
    private static final int MAX_CACHED_CHECKPOINTS = 4096;

    private final SigningContext signingContext;
    private final VerifyingKey checkpointKey;
    /** The key includes the signature, so that a forged copy of a header cannot displace the valid one. */
    private final Map<Checkpoint, CompletableFuture<Boolean>> verdicts = CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED_CHECKPOINTS)
            .<Checkpoint, CompletableFuture<Boolean>>build()
            .asMap();

    private final AtomicReference<@Nullable BlockHeader> newestHeader = new AtomicReference<>();

    public ReceiptVerifier(Genesis genesis) {
        signingContext = genesis.computeSigningContext();
        checkpointKey = BlsKeys.decodeVerifyingKey(genesis.checkpointPublicKey().toByteArray());
    }

    public SigningContext getSigningContext() {
        return signingContext;
    }

    /** That of the highest checkpoint that has passed verification here, or null. */
    public @Nullable BlockHeader getNewestHeader() {
        return newestHeader.get();
    }

    /** @throws MalformedException if the Merkle path or the checkpoint's signature is invalid */
    public void verifyReceipt(Receipt receipt) {
        receipt.verifyPath();
        verifyCheckpoint(receipt.checkpoint());
    }

    /** @throws MalformedException if the signature is invalid */
    public void verifyCheckpoint(Checkpoint checkpoint) {
        if (!verifyCheckpointAsync(checkpoint, Runnable::run).join()) {
            throw new MalformedException("checkpoint signature at height="
                    + checkpoint.header().height() + " is invalid, or the genesis file is of another cluster");
        }
    }

    /** Completes with whether the signature is valid. Concurrent callers share one check, which runs on executor. */
    public CompletableFuture<Boolean> verifyCheckpointAsync(Checkpoint checkpoint, Executor executor) {
        // A caller that completed the cached future, as orTimeout does, would decide the verdict for all others.
        return findVerdict(checkpoint, executor).copy();
    }

    private CompletableFuture<Boolean> findVerdict(Checkpoint checkpoint, Executor executor) {
        CompletableFuture<Boolean> cached = verdicts.get(checkpoint);
        if (cached != null) {
            return cached;
        }
        CompletableFuture<Boolean> verdict = new CompletableFuture<>();
        cached = verdicts.putIfAbsent(checkpoint, verdict);
        try {
            return cached != null ? cached : verdict.completeAsync(() -> isSignatureValid(checkpoint), executor);
        } catch (RejectedExecutionException exception) {
            return verdict.completeAsync(() -> isSignatureValid(checkpoint), Runnable::run);
        }
    }

    private boolean isSignatureValid(Checkpoint checkpoint) {
        try {
            checkpoint.verifySignature(signingContext, checkpointKey);
            BlockHeader header = checkpoint.header();
            newestHeader.updateAndGet(known -> known == null || known.height() < header.height() ? header : known);
            return true;
        } catch (MalformedException exception) {
            return false;
        }
    }
}
