package com.lumendome.auction;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/**
 * Viewers pay for what they buy, and each round's takings are returned to all in equal parts. A
 * viewer deep in debt finds its bids discounted, so no way of bidding gets much more than a fair
 * share for long. Balances are in seconds of a fair share.
 */
final class Credit {
  /** Accounts outlive their connections, so that reconnecting sheds no debt. */
  private static final int MAX_ACCOUNTS = 100_000;

  /** An honest viewer that turns with a firework or two stays within this. */
  private static final double FREE_DEBT = 3;

  /**
   * What a viewer may spend beyond a fair share for ever. A lively head needs more than a still
   * one, and the site cannot tell it from a faked one. A tenth more bytes is worth 0.3 dB at most.
   */
  private static final double ALLOWANCE = 0.1;

  /** Each further so much halves what its bids are worth. */
  private static final double HALVING_DEBT = 1;

  /**
   * If a fair share's cost rises by more in a round, as a site fills, cheap debts shrink to match.
   */
  private static final double MAX_RISE = 1.5;

  private static final double MAX_SAVINGS = 2;
  private static final double MAX_DEBT = 40;

  private final LinkedHashMap<String, Account> accounts = new LinkedHashMap<>();

  /** The accounts that have bid or paid in this round, whether or not they are still connected. */
  private final List<Account> active = new ArrayList<>();

  private double fairShare;

  private record Takings(double spent, int bidding) {}

  /** One viewer's standing. */
  final class Account {
    private double balance;
    private double spent;
    private boolean bidding;
    private int boostSteps;

    void pay(int bytes, int price) {
      bids();
      spent += bytes * Price.perByte(price);
    }

    /** Only those who take part in a round share in its takings. */
    void bids() {
      if (!bidding) {
        bidding = true;
        synchronized (active) { // shards share it
          active.add(this);
        }
      }
    }

    private void setBalance(double latest) {
      balance = Math.clamp(latest, -MAX_DEBT, MAX_SAVINGS);
      double octaves = Math.min(0, balance + FREE_DEBT) / HALVING_DEBT;
      boostSteps = (int) Math.round(octaves * Price.STEPS_PER_OCTAVE);
    }

    /** What its debt takes off the value of its bids: 0 or less. */
    int boostSteps() {
      return boostSteps;
    }
  }

  Account open(String viewer) {
    Account known = accounts.get(viewer);
    Account account = known == null ? new Account() : known;
    accounts.putLast(viewer, account);
    if (accounts.size() > MAX_ACCOUNTS) {
      accounts.pollFirstEntry();
    }
    return account;
  }

  double balance(String viewer) {
    Account account = accounts.get(viewer);
    return account == null ? 0 : account.balance;
  }

  /** A fair share is each site's own, so a balance in seconds of one needs no converting. */
  void carry(String viewer, double balance) {
    open(viewer).setBalance(balance);
  }

  /**
   * Ends a round, and drops the books of those who have left.
   *
   * @param books each shard's
   * @param shards see {@link Market#inShards}
   */
  void settle(List<List<Book>> books, int price, BiConsumer<Integer, IntConsumer> shards) {
    Takings[] takings = new Takings[books.size()];
    shards.accept(books.size(), shard -> takings[shard] = count(books.get(shard), price));
    double spent = 0;
    int bidding = 0;
    for (Takings some : takings) {
      spent += some.spent;
      bidding += some.bidding;
    }
    double dividend = spent / Math.max(1, bidding);
    double writeDown = dividend > 0 ? Math.min(1, MAX_RISE * fairShare / dividend) : 1;
    fairShare = Math.max(dividend, fairShare + (dividend - fairShare) / 8);
    shards.accept(
        books.size(),
        shard -> books.get(shard).forEach(book -> settle(book.account, dividend, writeDown)));
    for (int i = 0; i < active.size(); i++) {
      Account account = active.get(i);
      if (account.bidding) { // it has left, and must pay all the same
        settle(account, dividend, writeDown);
      }
    }
    active.clear();
  }

  private void settle(Account account, double dividend, double writeDown) {
    double income = account.bidding ? (1 + ALLOWANCE) * dividend : 0;
    // With no price to pay, nobody takes anything from anybody, and time repays debts.
    double change = dividend > 0 ? (income - account.spent) / fairShare : account.bidding ? 1 : 0;
    account.setBalance(account.balance * writeDown + change);
    account.spent = 0;
    account.bidding = false;
  }

  /** Viewers that their own links hold back are left out, or all others would sink into debt. */
  private static Takings count(List<Book> books, int price) {
    books.removeIf(book -> book.left);
    double takings = 0;
    int bidding = 0;
    for (int i = 0; i < books.size(); i++) {
      Book book = books.get(i);
      if (book.heldBackBy(price)) {
        takings += book.account.spent;
        bidding += book.account.bidding ? 1 : 0;
      }
    }
    return new Takings(takings, bidding);
  }
}
