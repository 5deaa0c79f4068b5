/** @import { ErrorKind } from './lumen.js' */

/** Something that has gone wrong. Its message is for support, and may hold a site's words: show it as text. */
export class ViewerError extends Error {
  /** @param {ErrorKind} kind @param {string} message */
  constructor(kind, message) {
    super(message);
    this.kind = kind;
  }
}

/** A goodbye has one reason for every bad ticket, so its words tell them apart. @type {[RegExp, ErrorKind][]} */
const TICKET_CAUSES = [
  [/does not hold in/, 'wrong-country'],
  [/opens at/, 'not-open'],
  [/expired|ended|retired/, 'expired'],
  [/revoked/, 'revoked'],
  [/cancelled/, 'showing-cancelled'],
];

/** @param {'full' | 'bad-ticket' | 'bad-message' | 'unknown-show'} reason a goodbye's @param {string} cause */
export function refusal(reason, cause) {
  const kind = reason === 'bad-ticket' ? TICKET_CAUSES.find(([words]) => words.test(cause))?.[1] : undefined;
  return new ViewerError(kind ?? reason, cause);
}
