import type { LightClient, Receipt, VerifierError } from "./index.js";

/** Which payments of a lane have been yielded. */
export interface Position {
  /** The payment after the highest one that was yielded or recorded as a gap. */
  fromSequence: number;
  /** The first and last sequence number of each range that no gateway has served yet. */
  gaps: [number, number][];
}

export interface WatchOptions extends Partial<Position> {
  address: string;
  lane: number;
  /** The age of a gateway's finalized block at which the next gateway is tried. The default is 5,000 plus four slots. */
  maxAgeMs?: number;
  /** Asked twice a second whether to audit at once, instead of every 5 s. */
  isAuditDue?: () => boolean;
}

export interface Update {
  /** New final payments. They are in sequence order, except those that fill a gap. */
  payments: Receipt[];
  /** The position after `payments`. Store it with their effect and with the client's state. */
  position: Position;
  /** The highest number of payments that an account proof has counted, once there is one. */
  provenCount?: number;
  /** A proof that every payment of a block before `timestampMs` has been yielded, or is in a gap. It arrived at `arrivalTimeMs` by `performance.now`, and at `localTimeMs` by `Date.now`. */
  audit?: { height: number; timestampMs: number; arrivalTimeMs: number; localTimeMs: number; outgoingSequence: number; isStale: boolean };
  /** Why a gateway was left. */
  error?: VerifierError;
}

/**
 * Yields each final payment of a lane once, from the first of `gatewayUrls` that works. It throws only if the state is
 * expired or frozen, or an argument is invalid: a `RangeError` if the payment before `fromSequence` did not exist at the call.
 * Store the client's state then too.
 */
export function watchPayments(
  client: LightClient,
  gatewayUrls: (string | URL)[],
  options: WatchOptions,
): AsyncGenerator<Update, never>;
