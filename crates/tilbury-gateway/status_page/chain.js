// The live part of the page: health, heights, blocks and validators.

import { fetchJson, fetchResponse, formatInteger, getElement, renderRows, setText } from "./common.js";
import { CHECKING, HealthTracker, assessFailure } from "./health.js";

const POLL_INTERVAL_MS = 250;
const SEAT_POLL_INTERVAL_MS = 2000;
const SHOWN_BLOCK_COUNT = 10;
/** Number of blocks at the start of a term in which running validators put their checkpoint signatures on chain. */
const READINESS_BLOCK_COUNT = 16;

/** What the page knows about the chain that the gateway serves. */
let chain = null;

function abbreviate(text) {
  return { text: `${text.slice(0, 6)}…${text.slice(-4)}`, title: text };
}

function formatLatency(latencyMs) {
  if (latencyMs === 0) return "–";
  return latencyMs < 60_000 ? `${formatInteger(latencyMs)} ms` : "> 1 min";
}

function renderHealth({ label, level, isStale, notice }) {
  setText("health", label);
  setText("notice", notice);
  getElement("health").className = `badge ${level}`;
  Object.assign(getElement("notice"), { className: level, hidden: !notice });
  document.body.classList.toggle("stale", isStale);
  // These two describe a chain that advances.
  getElement("countdown").hidden = isStale;
  if (isStale) setText("latency", "–");
}

function renderStatus(status, health) {
  setText("network-name", status.network_name);
  setText("chain-id", status.chain_id);
  setText("head-height", formatInteger(status.head_height));
  setText("justified-height", formatInteger(status.justified_height));
  setText("finalized-height", formatInteger(status.finalized_height));
  setText("lag", formatInteger(status.head_height - status.finalized_height));
  if (!health.isStale) setText("latency", formatLatency(status.finality_latency_ms));
  setText("term", formatInteger(status.term));
  setText("subscriber-count", formatInteger(status.subscriber_count));
  renderHealth(health);
}

function renderBlocks(blocks) {
  const formatClock = (block) => new Date(block.timestamp_ms).toISOString().slice(11, 21);
  const toCells = (block) => [formatInteger(block.height), abbreviate(block.hash), block.proposer_seat, formatClock(block)];
  renderRows("blocks", blocks.map(toCells));
}

function describeCandidate(candidate, view) {
  const { epoch_length: epochLength, switch_delay: switchDelay } = chain.parameters;
  const isSeated = candidate.seat !== null;
  let role = isSeated ? "seated" : "standby";
  if (view.elected_term > view.term && isSeated !== (candidate.elected_seat !== null)) {
    role = isSeated ? "leaving" : `joining seat ${candidate.elected_seat}`;
  }
  if (candidate.is_jailed) return `${role}, jailed`;
  if (isSeated && view.seats[candidate.seat].vote_key !== candidate.vote_key) return `${role}, changing key`;
  const termStart = view.term === 0 ? 1 : view.next_rotation_height - epochLength;
  const isReadinessDue = view.height - termStart >= Math.min(READINESS_BLOCK_COUNT, epochLength - switchDelay - 1);
  return candidate.is_ready || !isReadinessDue ? role : `${role}, not ready`;
}

function renderValidators(view) {
  const swapCount = view.elected_seats.filter((seat, index) => seat.vote_key !== view.seats[index]?.vote_key).length;
  const remainingMs = (view.next_rotation_height - view.height) * chain.parameters.slot_duration_ms;
  setText("next-term", `Term ${view.term + 1} starts at height ${formatInteger(view.next_rotation_height)}`);
  setText("countdown", `, in about ${Math.round(remainingMs / 1000)} s`);
  setText(
    "election",
    view.elected_term > view.term
      ? `. It changes ${swapCount} of ${view.seats.length} seats.`
      : `. Its election is at height ${formatInteger(view.next_election_height)}.`,
  );
  const getRank = (candidate) => candidate.seat ?? view.seats.length + (candidate.elected_seat ?? view.candidates.length);
  const toCells = (candidate) => [
    candidate.seat ?? "–",
    abbreviate(candidate.owner),
    candidate.bonded_stake,
    describeCandidate(candidate, view),
  ];
  renderRows("validators", view.candidates.toSorted((first, second) => getRank(first) - getRank(second)).map(toCells));
}

/** Shows the seats with problems first. */
function renderSeats(seats) {
  const sickCount = seats.filter((seat) => seat.problems.length > 0).length;
  const summary = `This gateway sees problems with ${sickCount} of ${seats.length} seats.`;
  setText("seat-summary", seats.length > 0 ? summary : "The health of the seats is unknown.");
  const formatMs = (value) => (value === null ? "–" : `${formatInteger(value)} ms`);
  const toCells = (seat) => [
    { text: `${seat.seat}: ${seat.address}`, title: seat.owner },
    [seat.problems.join(", ").replaceAll("_", " ") || "healthy", seat.version && `v${seat.version}`].filter(Boolean).join("; "),
    formatMs(seat.round_trip_ms),
    formatMs(seat.clock_offset_ms),
    seat.last_recorded_vote_height === null ? "–" : formatInteger(seat.last_recorded_vote_height),
  ];
  renderRows("seats", seats.toSorted((first, second) => second.problems.length - first.problems.length).map(toCells));
}

function renderGovernance(view) {
  const toCells = (asset) => [asset.code, asset.supply, asset.fee, asset.account_price, abbreviate(asset.issuer)];
  renderRows("assets", view.assets.map(toCells));
  setText("authority", view.authority);
  const schedule = view.scheduled_version && `Version ${view.scheduled_version} is scheduled for term ${view.scheduled_term}.`;
  setText("protocol-version", `Protocol version ${view.protocol_version}. ${schedule ?? ""}`);
}

/**
 * Returns nothing for a block from before the snapshot that a new gateway has loaded.
 * @param {number} height
 */
function fetchBlock(height) {
  return fetchJson(`v1/blocks/${height}`).catch((error) => {
    if (error.code !== "pruned") throw error;
  });
}

/** @param {{ code?: string | null }} error */
function renderFailure(error) {
  renderHealth(assessFailure(error));
  renderSeats([]);
  if (chain) chain.nextSeatsTimeMs = 0;
}

async function refreshPage() {
  const { body: status, headers } = await fetchResponse("v1/status", (response) => response.json());
  if (chain?.id !== status.chain_id) {
    const { parameters } = await fetchJson("v1/genesis");
    chain = { id: status.chain_id, parameters, health: new HealthTracker(parameters.slot_duration_ms), blocks: [] };
  }
  const health = chain.health.assessStatus(status, Date.parse(headers.get("date")), chain.seats ?? []);
  // The tables come first, so that no health is shown above tables that could not be updated.
  if ((status.is_caught_up || status.is_isolated) && status.finalized_hash !== chain.blocks[0]?.hash) {
    const length = Math.min(SHOWN_BLOCK_COUNT, status.finalized_height + 1);
    const heights = Array.from({ length }, (_, index) => status.finalized_height - index);
    const getBlock = (height) => chain.blocks.find((block) => block.height === height) ?? fetchBlock(height);
    const views = ["v1/validators", "v1/governance"].map(fetchJson);
    const [validators, governance, ...blocks] = await Promise.all([...views, ...heights.map(getBlock)]);
    chain.blocks = blocks.filter(Boolean);
    renderBlocks(chain.blocks);
    renderValidators(validators);
    renderGovernance(governance);
  }
  // In a stall no block arrives, and the seats matter most.
  if (performance.now() >= (chain.nextSeatsTimeMs ?? 0)) {
    chain.seats = await fetchJson("v1/seats").catch(() => []);
    renderSeats(chain.seats);
    chain.nextSeatsTimeMs = performance.now() + SEAT_POLL_INTERVAL_MS;
  }
  renderStatus(status, health);
}

async function pollGateway() {
  if (document.hidden) renderHealth({ ...CHECKING, isStale: true });
  else await refreshPage().catch(renderFailure);
  setTimeout(pollGateway, POLL_INTERVAL_MS);
}

pollGateway();
