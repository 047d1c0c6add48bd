const BUCKET_MILLIS = 100;

/** Sums of recent amounts, to the precision of a bucket. */
export class RateWindow {
  /** The oldest first. */
  private readonly buckets: { index: number; amount: number }[] = [];

  constructor(private readonly maxAgeMillis: number) {}

  addAmount(nowMillis: number, amount: number): void {
    const index = Math.floor(nowMillis / BUCKET_MILLIS);
    if (this.buckets.at(-1)?.index !== index) {
      this.buckets.push({ index, amount: 0 });
      this.buckets.splice(0, this.buckets.length - this.maxAgeMillis / BUCKET_MILLIS);
    }
    this.buckets.at(-1)!.amount += amount;
  }

  computeSum(nowMillis: number, ageMillis: number): number {
    const minIndex = (nowMillis - ageMillis) / BUCKET_MILLIS;
    return this.buckets.reduce((sum, { index, amount }) => (index > minIndex ? sum + amount : sum), 0);
  }
}
