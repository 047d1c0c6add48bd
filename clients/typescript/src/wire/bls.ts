/** BLS signatures. The pairings run in mcl, which is five times as fast as noble but cannot hash with this ciphersuite. */
import { bls12_381 } from "@noble/curves/bls12-381.js";
import mcl from "mcl-wasm";

const CIPHERSUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

await mcl.init(mcl.BLS12_381);
mcl.setETHserialization(true);

const GENERATOR = decodePoint(new mcl.G2(), bls12_381.G2.Point.BASE.toBytes());

/** Throws unless encoded is the canonical encoding of a point of the subgroup, other than infinity. */
function decodePoint<Point extends mcl.G1 | mcl.G2>(point: Point, encoded: Uint8Array): Point {
  point.deserialize(encoded);
  if (point.isZero() || !point.isValidOrder() || Buffer.compare(point.serialize(), encoded) !== 0) {
    throw new Error("the point is infinity, outside the subgroup or not canonical");
  }
  return point;
}

export class BlsPublicKey {
  readonly #point: mcl.G2;

  constructor(encoded: Buffer) {
    this.#point = decodePoint(new mcl.G2(), encoded);
  }

  isValidSignature(signature: Buffer, message: Buffer): boolean {
    const signaturePoint = new mcl.G1();
    try {
      decodePoint(signaturePoint, signature);
    } catch {
      return false;
    }
    const messagePoint = new mcl.G1();
    messagePoint.deserialize(bls12_381.shortSignatures.hash(message, CIPHERSUITE).toBytes());
    const product = mcl.mul(
      mcl.millerLoop(messagePoint, this.#point),
      mcl.millerLoop(mcl.neg(signaturePoint), GENERATOR),
    );
    return mcl.finalExp(product).isOne();
  }
}
