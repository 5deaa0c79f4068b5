package com.lumendome.check;

/** Why a failure lies outside its promise. docs/reference/promises.md defines each. */
enum Excuse {
  SLOW_LINK("the viewer's own link was too slow"),
  NO_SITE("every site had a fault"),
  NO_ORIGIN("every origin had a fault"),
  VIEWER_LEFT("the viewer left within 3 s"),
  SECOND_FAULT("the site that the viewer turned to had a fault too"),
  LOG_CUT_SHORT("the site was killed before it had logged the grant"),
  STORES_LOST("a store that held the chunk was down or wiped");

  final String words;

  Excuse(String words) {
    this.words = words;
  }
}
