/** A map of at most maxSize values, which evicts the least recently used one. */
export class LruCache<Value> {
  readonly #values = new Map<string, Value>();

  constructor(private readonly maxSize: number) {}

  getValue(key: string): Value | undefined {
    const value = this.#values.get(key);
    if (value !== undefined) {
      this.setValue(key, value);
    }
    return value;
  }

  setValue(key: string, value: Value): void {
    this.#values.delete(key);
    this.#values.set(key, value);
    if (this.#values.size > this.maxSize) {
      this.#values.delete(this.#values.keys().next().value!);
    }
  }

  deleteValue(key: string): void {
    this.#values.delete(key);
  }
}
