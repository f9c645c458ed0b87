// Exact decimal amounts. It is internal to the package.

/**
 * Amounts of one asset have equally many decimal places, so their digits are base units.
 * @param {string} value
 */
export const toBaseUnits = (value) => BigInt(value.replace(".", ""));

/**
 * Returns the base units of a typed `amount`, or 0 if it is no decimal string with at most `decimals` places.
 * @param {unknown} amount
 * @param {number} decimals
 */
export function parseAmount(amount, decimals) {
  const [, whole, fraction = ""] = (typeof amount === "string" && /^(\d+)(?:\.(\d+))?$/.exec(amount)) || [];
  return whole && fraction.length <= decimals ? BigInt(whole + fraction.padEnd(decimals, "0")) : 0n;
}

/**
 * @param {bigint | string} baseUnits
 * @param {number} decimals
 */
export function formatAmount(baseUnits, decimals) {
  const digits = String(baseUnits).padStart(decimals + 1, "0");
  return decimals > 0 ? `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}` : digits;
}
