// Prints the CPU time and the saved bytes of one sale after a history of sales. The gateway is scripted, and nothing is written to a disk.
// Usage: node measure-sales.js saveRecords|saveState HISTORY_LENGTH SALE_COUNT
import { Till } from "@tilbury/verifier/till";

const [method, historyLength, saleCount] = [process.argv[2], Number(process.argv[3]), Number(process.argv[4])];
const [price, timestampMs] = [{ asset: "USD", amount: "5.00" }, Date.now() - 1_500];
const formatId = (sequence) => String(sequence).padStart(64, "0");
const sales = Array.from({ length: historyLength }, (_, index) => ({ ...price, sequence: index + 1, reference: `INV-${index + 1}` }));
const state = {
  identity: "c1/til1shop/0",
  position: { fromSequence: historyLength + 1, gaps: [] },
  invoices: sales.map((sale) => ({ ...sale, expiresMs: timestampMs, status: "paid", firstSequence: sale.sequence })),
  payments: sales.map((sale) => ({ ...sale, id: formatId(sale.sequence), sender: "til1payer", timestampMs, refunds: [], parkedReason: null })),
  listedSinceMs: 0,
  nextOutgoingSequence: 1,
  unexaminedRanges: [],
  unmatchedRefunds: [],
};
const client = {
  getStatus: () => ({ chain_id: "c1", finalized_height: 1, finalized_timestamp_ms: timestampMs, slot_duration_ms: 60_000 }),
  getState: () => new Uint8Array(),
  startFromCheckpoint() {},
  estimateGatewayTimeMs: () => NaN,
  confirmsLocalClock: () => false,
  fetchClaim: (_, height) => ({ height }),
  fetchAccount: () => ({ height: 1, timestamp_ms: Date.now() - 5_000, account: { outgoing_sequence: 0, lanes: [{ lane: 0, incoming_sequence: historyLength }] } }),
  fetchPayments(_, { fromSequence }) {
    const transfer = { incoming_sequence: fromSequence, amount: { asset: "USD", value: "5.00" }, reference: { kind: "invoice", text: till.getInvoice(`INV-${fromSequence}`).paymentReference } };
    return [{ id: formatId(fromSequence), sender: "til1payer", timestamp_ms: timestampMs, transfer }];
  },
};
let savedSize = 0;
const storage = { [method]: (value) => void (savedSize += JSON.stringify(value).length), ...(method === "saveRecords" && { records: [] }) };
const till = new Till(client, { genesis: '{"assets":[{"code":"USD","decimals":2}]}', address: "til1shop", lane: 0, state, handlesRecordedSales: true, ...storage });
const updates = till.followLane(["scripted"]);

async function runSale(sequence) {
  const { reference } = await till.openInvoice({ ...price, reference: `INV-${sequence}`, expiresInS: 60 });
  while (till.getInvoice(reference).status !== "paid") await updates.next();
}

await runSale(historyLength + 1);
savedSize = 0;
const startUsage = process.cpuUsage();
for (let index = 0; index < saleCount; index += 1) await runSale(historyLength + 2 + index);
const { user, system } = process.cpuUsage(startUsage);
console.log(`${method} after ${historyLength} sales: ${((user + system) / 1000 / saleCount).toFixed(3)} ms and ${Math.round(savedSize / saleCount)} bytes per sale`);
