// A table in memory with secondary indexes. It is internal to the package.

/**
 * Its rows are immutable: a change replaces a row.
 * @template {object} Row
 */
export class Table {
  /** @type {Map<string | number, Row>} */
  #rows = new Map();
  #keyName;
  #indexes;
  /** @type {Map<string | number, Row | undefined>} The rows before the changes since the last `rollBack`. */
  #previousRows = new Map();

  /**
   * @param {string} keyName The field that is the primary key.
   * @param {Record<string, (row: Row) => string | boolean | null>} indexes An index omits the rows whose value is `false`.
   */
  constructor(keyName, indexes) {
    this.#keyName = keyName;
    this.#indexes = new Map(Object.entries(indexes).map(([name, getValue]) => [name, { getValue, keysByValue: new Map() }]));
  }

  countRows() {
    return this.#rows.size;
  }

  /** @param {string | number | null} key */
  getRow(key) {
    return this.#rows.get(key);
  }

  listEntries() {
    return [...this.#rows];
  }

  listRows() {
    return [...this.#rows.values()];
  }

  /**
   * Yields the rows that have `value` in an index. The table must not change meanwhile.
   * @param {string} indexName
   * @param {string | true} [value]
   */
  *iterateIndex(indexName, value = true) {
    for (const key of this.#indexes.get(indexName).keysByValue.get(value) ?? []) yield this.#rows.get(key);
  }

  /**
   * @param {string} indexName
   * @param {string | true} [value]
   */
  findRows(indexName, value) {
    return [...this.iterateIndex(indexName, value)];
  }

  /** @param {Row} row */
  putRow(row) {
    this.#changeRow(row[this.#keyName], row);
  }

  /** @param {Row} row */
  deleteRow(row) {
    this.#changeRow(row[this.#keyName], undefined);
  }

  /**
   * @param {string | number} key
   * @param {Row | undefined} row
   */
  #changeRow(key, row) {
    if (!this.#previousRows.has(key)) this.#previousRows.set(key, this.#rows.get(key));
    this.commitRow(row, key);
  }

  /**
   * Undoes `putRow` and `deleteRow`, and returns their changes.
   * @returns {[string | number, Row | undefined][]}
   */
  rollBack() {
    const changes = [...this.#previousRows.keys()].map((key) => [key, this.#rows.get(key)]);
    for (const [key, row] of this.#previousRows) this.commitRow(row, key);
    this.#previousRows.clear();
    return changes;
  }

  /**
   * Stores `row` or, without one, deletes `key`. `rollBack` does not undo it.
   * @param {Row | undefined} row
   * @param {string | number} [key]
   */
  commitRow(row, key = row[this.#keyName]) {
    for (const { getValue, keysByValue } of this.#indexes.values()) {
      const [oldValue, value] = [this.#rows.get(key), row].map((version) => version !== undefined && getValue(version));
      if (oldValue === value) continue;
      const oldKeys = keysByValue.get(oldValue);
      if (oldKeys?.delete(key) && oldKeys.size === 0) keysByValue.delete(oldValue);
      if (value !== false) keysByValue.set(value, (keysByValue.get(value) ?? new Set()).add(key));
    }
    if (row) this.#rows.set(key, row);
    else this.#rows.delete(key);
  }
}
