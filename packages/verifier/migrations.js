// Converts the till states of earlier releases. It is internal to the package.
import { formatAmount } from "./amounts.js";
import { VerifierError } from "./index.js";
import { createRefundSearch } from "./refunds.js";

/**
 * Returns `storedState` in the current format, and leaves it unchanged.
 * @param {object} storedState
 */
export function migrateState(storedState) {
  // Release 0.2.0 passed over receipts that it could not examine, and 0.3.0 over every refund of a payment but the first.
  const hasIncompleteSearch = !storedState.unexaminedRanges || storedState.payments.some(({ amount, refund }) => refund && refund.amount !== amount);
  const payments = storedState.payments.map(({ refund, ...payment }) => ({ refunds: refund ? [refund] : [], ...payment }));
  return { ...storedState, payments, ...(hasIncompleteSearch && { ...createRefundSearch(), unmatchedRefunds: [] }) };
}

/** The fields with which release 0.5.0 detected restored records and other tills. */
const OBSOLETE_FIELD_NAMES = ["published", "creationTimeMs", "hasUncheckedSecret", "hasUncheckedLane", "sharesLane", "hasUnpublishedChange"];

/** @param {import("./store.js").Progress} progress */
export const removeObsoleteFields = (progress) => Object.fromEntries(Object.entries(progress).filter(([name]) => !OBSOLETE_FIELD_NAMES.includes(name)));

/**
 * Converts the records that release 0.2.0 stored in base units, under the index of an asset that it did not know.
 * @param {import("./store.js").TillStore} store
 * @param {{ code: string, decimals: number }[]} assets
 */
export function convertBaseUnits({ payments }, assets) {
  for (const payment of payments.findRows("inBaseUnits")) {
    const record = assets[payment.asset.slice(1)];
    if (!record) throw new VerifierError({ message: `governance proof lacks asset ${payment.asset}`, recovery: "change_gateway" });
    const convertAmount = (transfer) => ({ ...transfer, amount: formatAmount(transfer.amount, record.decimals) });
    payments.putRow({ ...convertAmount(payment), asset: record.code, refunds: payment.refunds.map(convertAmount) });
  }
}
